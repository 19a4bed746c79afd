// Package store keeps a node's saved state in its data directory.
//
//	"peerstat" | version (1) | owner | state | when the file was made, if known | CRC-32C of all before it (4)
//
// The file is replaced atomically, so a crash leaves the old one or the new one.
// A node runs correctly without it, but for the readings that it saves at a stop.
package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"peerstat/internal/base/wire"
	"peerstat/internal/host/birth"
)

const (
	// FileName is the state's name in the data directory.
	FileName = "state"
	// DamagedName is where the last damaged file is kept.
	DamagedName = "state.damaged"

	magic   = "peerstat"
	version = 1
	maxFile = 32 << 20
	maxKeys = 64
	sumSize = 4
)

var (
	// ErrDamaged marks a file that cannot be trusted.
	ErrDamaged = errors.New("the saved state is damaged")
	// ErrForeign marks a sound file that is not this node's to use.
	ErrForeign = errors.New("the saved state is not this node's")
)

// Owner says whose state a file holds.
type Owner struct {
	Network, Region, Name string
	// Keys are key ids. An owner stays the same through a rotation, while any one id remains. With none, Load takes any.
	Keys []string
}

// Save replaces the state in dir, which it creates if need be. It returns once the state is on disk.
func Save(dir string, owner Owner, state []byte) error {
	if err := makeFolders(dir, SyncPath); err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(filepath.Join(dir, FileName), renameio.WithTempDir(dir), renameio.WithPermissions(0o600), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // It does nothing once the file is in place.
	if _, err := file.Write(encodeBorn(owner, state, born(file.Name()))); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	// Until the folder is synced, a power loss may undo the rename.
	return SyncPath(dir)
}

// Leave puts the state in dir for a process that starts soon. It does not wait for the disk, so a power loss may leave none, or a damaged one.
func Leave(dir string, owner Owner, state []byte) error {
	return os.WriteFile(filepath.Join(dir, FileName), encode(owner, state), 0o600)
}

// Load returns the state that owner saved in dir, or nil if there is none. If the
// file is damaged, or check refuses its state, Load renames it to DamagedName.
func Load(dir string, owner Owner, check func(state []byte) error) ([]byte, error) {
	path := filepath.Join(dir, FileName)
	file, err := read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	state, err := decode(file, owner)
	if err == nil {
		if err = check(state); err == nil {
			return state, nil
		}
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if errors.Is(err, ErrForeign) {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	aside := filepath.Join(dir, DamagedName)
	if renameErr := os.Rename(path, aside); renameErr != nil {
		return nil, fmt.Errorf("%s: %w, and cannot be set aside: %w", path, err, renameErr)
	}
	return nil, fmt.Errorf("%s: %w; it is now %s", path, err, aside)
}

// read returns at most maxFile bytes, so that a longer file fails its checksum.
func read(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, maxFile))
}

// born returns the Unix time at which a file was made, or zero if that is not known.
func born(path string) time.Duration {
	f, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer f.Close()
	return birth.Of(f)
}

func checksum(b []byte) uint32 { return crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)) }

func encode(owner Owner, state []byte) []byte { return encodeBorn(owner, state, 0) }

func header(owner Owner) []byte {
	b := append([]byte(magic), version)
	for _, s := range []string{owner.Network, owner.Region, owner.Name} {
		b = wire.AppendBytes(b, s)
	}
	b = wire.AppendInt(b, len(owner.Keys))
	for _, id := range owner.Keys {
		b = wire.AppendBytes(b, id)
	}
	return b
}

func encodeBorn(owner Owner, state []byte, born time.Duration) []byte {
	b := wire.AppendBytes(header(owner), state)
	if born != 0 {
		b = binary.AppendVarint(b, int64(born))
	}
	return binary.BigEndian.AppendUint32(b, checksum(b))
}

func decode(file []byte, owner Owner) ([]byte, error) {
	state, _, err := decodeBorn(file, owner)
	return state, err
}

func decodeBorn(file []byte, owner Owner) (state []byte, born time.Duration, err error) {
	end := len(file) - sumSize
	if end <= len(magic) || !bytes.HasPrefix(file, []byte(magic)) {
		return nil, 0, fmt.Errorf("%w: it does not start as a state file does", ErrDamaged)
	}
	if checksum(file[:end]) != binary.BigEndian.Uint32(file[end:]) {
		return nil, 0, fmt.Errorf("%w: wrong checksum", ErrDamaged)
	}
	r := wire.NewReader(file[len(magic):end])
	if v := r.Byte(); v != version {
		return nil, 0, fmt.Errorf("%w: it has format %d, and this program reads format %d", ErrForeign, v, version)
	}
	text := func() string { return string(r.Bytes(maxFile)) }
	network, region, name := text(), text(), text()
	keyShared := len(owner.Keys) == 0
	for range r.Int(maxKeys) {
		keyShared = slices.Contains(owner.Keys, text()) || keyShared
	}
	state = r.Bytes(maxFile)
	if r.Len() > 0 {
		born = time.Duration(r.Varint())
	}
	switch {
	case r.Err() != nil:
		return nil, 0, fmt.Errorf("%w: %w", ErrDamaged, r.Err())
	case network != owner.Network || region != owner.Region || name != owner.Name:
		return nil, born, fmt.Errorf("%w: it was saved by node %q of region %q in network %q", ErrForeign, name, region, network)
	case !keyShared:
		return nil, 0, fmt.Errorf("%w: it was saved under another network key", ErrForeign)
	}
	return state, born, nil
}

// ReadOriginal returns what an owner put in one file that has the state's envelope. A copy of the file is foreign.
func ReadOriginal(path string, owner Owner) ([]byte, error) {
	file, err := read(path)
	if err != nil {
		return nil, err
	}
	data, said, err := decodeBorn(file, owner)
	if err == nil && isCopy(path, said) {
		return nil, ErrForeign
	}
	return data, err
}
