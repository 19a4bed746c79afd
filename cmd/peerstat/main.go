// Command peerstat runs the agent and talks to it.
package main

import (
	"os"

	"peerstat/internal/cli"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/rollcall"
)

// shipped is the engine that agents run.
var shipped engine.Factory = rollcall.New

func main() {
	agent := cli.AgentCommand(func() (engine.Factory, error) { return shipped, nil })
	os.Exit(cli.Execute(cli.Root(agent)))
}
