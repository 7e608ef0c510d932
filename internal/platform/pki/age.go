package pki

import (
	"slices"
	"time"
)

// AuthoritySince returns a time, to the second, just after the oldest authority in a PEM text was made.
func AuthoritySince(text []byte) (time.Time, error) {
	certs, err := certificates(text)
	if err != nil {
		return time.Time{}, err
	}
	var made []time.Time
	for _, cert := range certs {
		made = append(made, cert.NotAfter.AddDate(-lifetimeYears, 0, 0).Add(time.Second))
	}
	return slices.MinFunc(made, time.Time.Compare), nil
}
