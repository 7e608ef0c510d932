package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"regexp"
	"strings"
)

// TokenHash is the SHA-256 of a bearer token: all that a cluster keeps of it.
// Tokens are random, so a slow hash would add nothing.
type TokenHash [sha256.Size]byte

// NewToken returns a bearer token with 130 random bits. The prefix helps secret scanners.
func NewToken() string { return "rps_" + rand.Text() }

const renewalPrefix = "renew_"

// NewRenewalKey returns the secret with which a client has its login renewed.
func NewRenewalKey() string { return renewalPrefix + rand.Text() }

var renewalKey = regexp.MustCompile(`^` + renewalPrefix + `[\w-]{26,100}$`)

// IsRenewalKey reports whether a text has the form of one.
func IsRenewalKey(text string) bool { return renewalKey.MatchString(text) }

// SplitBearer returns the token in what a client presents, and the renewal key after it, if any.
func SplitBearer(presented string) (token, key string) {
	presented = strings.TrimSpace(presented)
	if at := strings.Index(presented, "+"+renewalPrefix); at >= 0 {
		return presented[:at], presented[at+1:]
	}
	return presented, ""
}

// HashToken returns the hash by which a token is known.
func HashToken(token string) TokenHash { return sha256.Sum256([]byte(token)) }

// ParseTokenHash reads what String wrote.
func ParseTokenHash(text string) (TokenHash, error) {
	hash, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil || len(hash) != sha256.Size {
		return TokenHash{}, errors.New("a token hash is the token's SHA-256, as 64 hexadecimal digits")
	}
	return TokenHash(hash), nil
}

func (h TokenHash) String() string { return hex.EncodeToString(h[:]) }

// ID returns the short public name by which the token is listed and revoked.
func (h TokenHash) ID() string { return hex.EncodeToString(h[:8]) }

// NewSigningKey returns, in PEM, an Ed25519 key for signing a cluster's hashes.
func NewSigningKey() ([]byte, error) {
	_, key, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	return encodeKey(key)
}

// ParseSigningKey reads what NewSigningKey made.
func ParseSigningKey(text []byte) (ed25519.PrivateKey, error) {
	if key, ok := decodeKey(text).(ed25519.PrivateKey); ok {
		return key, nil
	}
	return nil, errors.New("the signing key is not an Ed25519 private key in PEM")
}

// ParseClusterKey reads the public half of a signing key, as one line of base64.
func ParseClusterKey(text string) (ed25519.PublicKey, error) {
	key, err := base64.StdEncoding.DecodeString(strings.TrimSpace(text))
	if err != nil || len(key) != ed25519.PublicKeySize {
		return nil, errors.New("a cluster key is 44 characters of base64; copy it from the client's configuration")
	}
	return key, nil
}
