package agent

// A default folder is named after its node. This file finds the one that the same agent had under another name or region.

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"peerstat/internal/host/store"
)

// placeName is the file in which a default folder says where its agent listens.
const placeName = "place"

// place identifies the agent among those that share a home directory, perhaps across hosts: by its network, its network card and its address.
// It is empty if the port is left to chance.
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

// takeFormerFolder gives the node's name to the folder of the stopped agent that last had its place and its fleet.
// An older folder of that name is set aside. One that is from another place stays, since the node may as well have changed its port.
func (k *saver) takeFormerFolder(ctx context.Context, named, place string, keys []string) {
	if said := placeOf(named); place == "" || said != "" && said != place {
		return
	}
	var folders []string
	entries, _ := os.ReadDir(filepath.Dir(named)) // A first start has none.
	for _, entry := range entries {
		folders = append(folders, filepath.Join(filepath.Dir(named), entry.Name()))
	}
	slices.SortStableFunc(folders, func(a, b string) int { return lastSaved(b).Compare(lastSaved(a)) })
	for _, k.dir = range folders {
		if k.dir == named && !lastSaved(named).IsZero() {
			return
		}
		if k.dir == named || placeOf(k.dir) != place || !k.hasHistoryOf(rowsOwner(k.agent.cfg, keys)) || k.awaitFolder(ctx, 0) != nil {
			continue
		}
		err := replaceFolder(named, k.dir)
		k.release()
		k.agent.set(err != nil, "state_unreadable", "this agent's folder cannot be given its new name: %v. Windows lack what only that has. Give it as --data-dir", err)
		return
	}
}

func placeOf(folder string) string {
	said, _ := os.ReadFile(filepath.Join(folder, placeName))
	return string(said)
}

// lastSaved returns when an agent last ran on a folder, or the zero time.
func lastSaved(folder string) time.Time {
	if state, err := os.Stat(filepath.Join(folder, store.FileName)); err == nil {
		return state.ModTime()
	}
	return time.Time{}
}

// replaceFolder gives one folder the name of another. If that is there, it is kept under a name with the time.
func replaceFolder(named, with string) error {
	if _, err := os.Stat(named); err == nil {
		release, err := store.Claim(named)
		defer release()
		if err != nil {
			return err
		}
		if err := os.Rename(named, fmt.Sprintf("%s.until-%d", named, time.Now().Unix())); err != nil {
			return err
		}
	}
	return os.Rename(with, named)
}

func (k *saver) hasHistoryOf(fleet store.Owner) bool {
	return slices.ContainsFunc(k.histories(), func(name string) bool {
		_, err := store.Load(filepath.Join(k.dir, name), fleet, func([]byte) error { return nil })
		return err == nil
	})
}
