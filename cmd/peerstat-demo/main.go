// Command peerstat-demo is what `peerstat demo` runs. That command takes the flags, and passes them on in one argument.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"peerstat/lab/demo"
)

const (
	exitFailure = 1
	exitUsage   = 2
	// exitBroken is the status when an answer broke a promise.
	exitBroken = 3
)

func main() {
	c := demo.Config{Commands: os.Stdin, Out: os.Stdout}
	if len(os.Args) != 2 || json.Unmarshal([]byte(os.Args[1]), &c.Settings) != nil {
		fmt.Fprintln(os.Stderr, "peerstat-demo: run `peerstat demo`, which starts this program")
		os.Exit(exitUsage)
	}
	// As a background job, go on without commands instead of being stopped for reading the terminal.
	signal.Ignore(syscall.SIGTTIN)
	// The first signal stops the demo in good order. One that comes over a second later ends it at once.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, stop) })

	if err := demo.Run(ctx, c); err != nil {
		fmt.Fprintln(os.Stderr, "peerstat:", err)
		if errors.Is(err, demo.ErrBroken) {
			os.Exit(exitBroken)
		}
		os.Exit(exitFailure)
	}
}
