// Package naming has the rules for the names of metrics and for labels, which agents and the recorder share.
package naming

import (
	"fmt"
	"unicode"
	"unicode/utf8"
)

// Max is the longest name, in bytes.
const Max = 128

// A series has at most MaxLabels labels, whose names and values take at most MaxLabelBytes together.
const (
	MaxLabels     = 64
	MaxLabelBytes = 4096
)

// Fault says what is wrong with the name of a metric or a label, if anything is.
func Fault(name string) string {
	switch {
	case name == "":
		return "it is empty"
	case len(name) > Max:
		return fmt.Sprintf("it has %d bytes and the limit is %d", len(name), Max)
	}
	for _, r := range name {
		switch {
		case r > ' ' && r <= '~':
		case r == utf8.RuneError: // also what a JSON decoder makes of bad bytes
			return "it is not valid UTF-8"
		case unicode.IsSpace(r):
			return fmt.Sprintf("it contains white space (%U); use _ instead", r)
		case !unicode.IsPrint(r):
			return fmt.Sprintf("it contains a control or invisible character (%U)", r)
		}
	}
	return ""
}
