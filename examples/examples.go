// Package examples embeds the example programs, so that the demo runs outside the checkout.
package examples

import "embed"

// Programs holds each example under its file's name.
//
//go:embed *.star
var Programs embed.FS
