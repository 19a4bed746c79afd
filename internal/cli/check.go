package cli

import (
	"errors"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"

	"peerstat/internal/host/listen"
	"peerstat/internal/ingest/statsd"
)

// besideRunning opens something at its own ports. In a check, if they are in use, it does so again once elsewhere has changed them.
func besideRunning[T any](checking bool, open func() (T, error), elsewhere func()) (T, error) {
	opened, err := open()
	if checking && errors.Is(err, syscall.EADDRINUSE) {
		elsewhere()
		return open()
	}
	return opened, err
}

// withoutSockets puts a UDP address in place of each Unix socket that is there already.
func withoutSockets(addresses []string) (moved []string) {
	for _, address := range addresses {
		if path, isUnix := statsd.UnixPath(address); isUnix {
			if file, err := os.Lstat(path); err == nil && file.Mode().Type() == os.ModeSocket {
				address = "localhost:0"
			}
		}
		moved = append(moved, address)
	}
	return moved
}

func anyPorts(addresses []string) (moved []string) {
	for _, address := range addresses {
		moved = append(moved, anyPort(address, false))
	}
	return moved
}

// anyPort returns an address with port 0 in place of its own, which a running agent holds. An
// address that may leave its port out gains one. One that is malformed stays so, for its reader to refuse.
func anyPort(address string, mayLackPort bool) string {
	address = strings.TrimSpace(address)
	if host, isBare := listen.BareHost(address); isBare {
		if mayLackPort {
			return net.JoinHostPort(host, "0")
		}
		return address
	}
	return regexp.MustCompile(`:\d+/?$`).ReplaceAllStringFunc(address, func(port string) string {
		if _, err := strconv.ParseUint(strings.Trim(port, ":/"), 10, 16); err != nil {
			return port
		}
		return ":0"
	})
}
