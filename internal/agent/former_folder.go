package agent

// A default folder is named after its node. This file finds the one that the same agent had under another name or region.

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"peerstat/internal/host/store"
)

// placeName is the file in which a default folder says where its agent listens.
const placeName = "place"

// place tells this agent from others that have the same home, which hosts may share. It is empty if the port is left to chance.
func (cfg Config) place() string {
	bind, err := parseEndpoint(cfg.Bind, DefaultPort)
	if err != nil || bind.port == 0 {
		return ""
	}
	cards, err := net.Interfaces()
	if err != nil {
		return ""
	}
	var host net.HardwareAddr
	if i := slices.IndexFunc(cards, func(card net.Interface) bool { return len(card.HardwareAddr) > 0 }); i >= 0 {
		host = cards[i].HardwareAddr
	}
	return fmt.Sprintf("%q %v %v\n", cfg.Network, host, bind)
}

// takeFormerFolder gives the node's name to the folder of a stopped agent that had its place and its fleet, unless the node has one.
func (k *keeper) takeFormerFolder(ctx context.Context, named, place string, keys []string) {
	if _, err := os.Stat(named); err == nil || place == "" {
		return
	}
	folders, _ := os.ReadDir(filepath.Dir(named)) // A first start has none.
	for _, folder := range folders {
		k.dir = filepath.Join(filepath.Dir(named), folder.Name())
		if said, _ := os.ReadFile(filepath.Join(k.dir, placeName)); string(said) != place || !k.hasHistoryOf(rowsOwner(k.agent.cfg, keys)) || k.awaitFolder(ctx, 0) != nil {
			continue
		}
		err := os.Rename(k.dir, named)
		k.release()
		k.agent.set(err != nil, "state_unreadable", "this agent's folder cannot be given its new name: %v. Windows lack what only that has. Give it as --data-dir", err)
		return
	}
}

func (k *keeper) hasHistoryOf(fleet store.Owner) bool {
	return slices.ContainsFunc(k.histories(), func(name string) bool {
		_, err := store.Load(filepath.Join(k.dir, name), fleet, func([]byte) error { return nil })
		return err == nil
	})
}
