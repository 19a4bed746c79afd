package rowstore

import (
	"bufio"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"peerstat/internal/base/delta"
	"peerstat/internal/base/wire"
	"peerstat/internal/host/store"
	"peerstat/internal/protocol/settle"
)

// A pack is a row's body as a patch against other packs, its bases. Each is a file in a folder of their own, and never changes.
// An empty file, its label, says which row it is. A pack stays for as long as it has a label, or is a base.
//
//	pack:  ID.LENGTH[.BASE…].pack, with the body's brief as bytes, and then the patch
//	label: KEY.WEIGHT.ID.row
//
// The numbers and the key are in hex, and the length is the body's.
const packsFolder, packSuffix, labelSuffix = "packed", ".pack", ".row"

const (
	// Bases are chosen among the maxCandidates packs that were last made or used.
	maxCandidates = 128
	// A pack has up to maxBases, of maxBaseBytes in all.
	maxBases, maxBaseBytes = 3, 32 << 20
	// Up to cacheBytes of bases stay in memory for cacheFor, which more than halves the work of a read.
	cacheBytes, cacheFor = 20 << 20, time.Minute
	// packCost is the room that a pack takes beside its content.
	packCost = 4096 + 512
)

type pack struct {
	id     uint64
	length int
	cost   uint32
	bases  []*pack
	// users counts its label and the packs that it is a base of. Only the writer uses that and samples, which a candidate has.
	users   int
	samples delta.Samples
}

// label is a packed row. The zero value is none.
type label struct {
	*pack
	key    settle.Key
	weight uint64
}

// packs is the folder. One call writes at a time, and any may read meanwhile.
type packs struct {
	path       string
	dir        *store.Dir
	candidates []*pack
	// unlabelled is the room of the packs that are only bases.
	unlabelled int64
	// garbage names the files that are to be deleted, labels before their packs.
	garbage []string
	// reading is held while a body is made, which takes several times its length in memory.
	// It guards cached, which has the bodies of some packs that have no base.
	reading sync.Mutex
	cached  map[*pack][]byte
}

func newPacks(dir string) *packs {
	path := filepath.Join(dir, packsFolder)
	return &packs{path: path, dir: store.NewDir(path)}
}

func (p *pack) name() string {
	name := fmt.Sprintf("%x.%x", p.id, p.length)
	for _, base := range p.bases {
		name += fmt.Sprintf(".%x", base.id)
	}
	return name + packSuffix
}

func (l label) name() string {
	return fmt.Sprintf("%x.%x.%x%s", l.key.Append(nil), l.weight, l.id, labelSuffix)
}

// depth returns through how many packs at most this one leads to one with no base.
func (p *pack) depth() (depth int) {
	for _, base := range p.bases {
		depth = max(depth, base.depth()+1)
	}
	return depth
}

// hexFields returns the numbers in a part of a name, or nil if there is anything else.
func hexFields(text string) (numbers []uint64) {
	for field := range strings.SplitSeq(text, ".") {
		n, err := strconv.ParseUint(field, 16, 64)
		if err != nil {
			return nil
		}
		numbers = append(numbers, n)
	}
	return numbers
}

// list returns the labels that earlier processes left. It leaves out, with ErrDamaged, those that lack a pack.
func (f *packs) list() (labels []label, failure error) {
	names, err := f.dir.List()
	if err != nil && !store.IsAbsent(err) {
		return nil, err
	}
	all, baseIDs, isUsed := map[uint64]*pack{}, map[uint64][]uint64{}, map[string]bool{}
	for _, name := range names {
		if fields := hexFields(strings.TrimSuffix(name, packSuffix)); len(fields) >= 2 && fields[1] <= settle.MaxBody {
			info, err := os.Stat(filepath.Join(f.path, name))
			if err != nil {
				return nil, err
			}
			all[fields[0]], baseIDs[fields[0]] = &pack{id: fields[0], length: int(fields[1]), cost: uint32(info.Size() + packCost)}, fields[2:]
		}
	}
	var isWhole func(id uint64, depth int) bool
	isWhole = func(id uint64, depth int) bool {
		return all[id] != nil && depth <= 2 && !slices.ContainsFunc(baseIDs[id], func(base uint64) bool { return !isWhole(base, depth+1) })
	}
	var use func(id uint64) *pack
	use = func(id uint64) *pack {
		p := all[id]
		if p.users++; p.users == 1 {
			for _, base := range baseIDs[id] {
				p.bases = append(p.bases, use(base))
			}
			isUsed[p.name()], f.unlabelled = true, f.unlabelled+int64(p.cost)
		}
		return p
	}
	for _, name := range names {
		text, isLabel := strings.CutSuffix(name, labelSuffix)
		if !isLabel {
			continue
		}
		text, rest, _ := strings.Cut(text, ".")
		encoded, err := hex.DecodeString(text)
		r, fields := wire.NewReader(encoded), hexFields(rest)
		if key := settle.ReadKey(r); err == nil && r.Err() == nil && len(fields) == 2 && isWhole(fields[1], 0) {
			l := label{use(fields[1]), key, fields[0]}
			labels, isUsed[name], f.unlabelled = append(labels, l), true, f.unlabelled-int64(l.cost)
		} else {
			failure = fmt.Errorf("%w: some are gone from %s", ErrDamaged, f.path)
		}
	}
	f.garbage = slices.DeleteFunc(names, func(name string) bool { return isUsed[name] })
	return labels, failure
}

// get returns a pack's body. The error is ErrDamaged also if the pack has just been deleted.
func (f *packs) get(p *pack) ([]byte, error) {
	f.reading.Lock()
	defer f.reading.Unlock()
	body, err := f.unpack(p)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, delta.ErrMismatch) {
		return nil, fmt.Errorf("%w: one is gone from %s", ErrDamaged, f.path)
	}
	return body, err
}

func (f *packs) unpack(p *pack) ([]byte, error) {
	if body := f.cached[p]; body != nil {
		return body, nil
	}
	bases, err := bodiesOf(p.bases, f.unpack)
	if err != nil {
		return nil, err
	}
	file, err := f.dir.Read(p.name())
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(file)
	r.Bytes(len(file))
	body, err := delta.Apply(r.Rest(), p.length, bases...)
	if err == nil && p.bases == nil {
		f.cache(p, body)
	}
	return body, err
}

func (f *packs) cache(p *pack, body []byte) {
	if f.cached == nil {
		f.cached = map[*pack][]byte{}
		time.AfterFunc(cacheFor, func() {
			f.reading.Lock()
			defer f.reading.Unlock()
			f.cached = nil
		})
	}
	bytes := len(body)
	for other := range f.cached {
		if bytes += other.length; bytes > cacheBytes {
			delete(f.cached, other)
			bytes -= other.length
		}
	}
	if len(body) <= cacheBytes {
		f.cached[p] = body
	}
}

func bodiesOf(packs []*pack, get func(*pack) ([]byte, error)) (bodies [][]byte, err error) {
	bodies = make([][]byte, len(packs))
	for i := 0; i < len(packs) && err == nil; i++ {
		bodies[i], err = get(packs[i])
	}
	return bodies, err
}

// brief returns the start of a pack's body, as far as that is a brief. It is unchecked, and empty after any failure.
func (f *packs) brief(p *pack) []byte {
	file, err := os.Open(filepath.Join(f.path, p.name()))
	if err != nil {
		return nil
	}
	defer file.Close()
	r := bufio.NewReader(file)
	length, _ := binary.ReadUvarint(r)
	brief, _ := io.ReadAll(io.LimitReader(r, int64(length)))
	return brief
}

// likeliest returns the candidate of some depth that lacks the fewest samples, and which those are. It must have one in 32 of all the row's.
func (f *packs) likeliest(depth, room int, samples delta.Samples, all int) (best *pack, lacking delta.Samples) {
	lacking = samples
	for _, p := range f.candidates {
		if p.depth() != depth || p.length > room {
			continue
		}
		if rest := samples.Minus(p.samples); len(rest) < min(len(lacking), len(samples)-all/32) {
			best, lacking = p, rest
		}
	}
	return best, lacking
}

// basesFor returns packs with no base that have most of a body between them, or else one other that has nearly all, as a sum's one part does.
// If it returns none, the body is new enough to be a base for those that follow.
func (f *packs) basesFor(samples delta.Samples) (bases []*pack) {
	all, lacking, room := len(samples), samples, maxBaseBytes
	for len(bases) < maxBases {
		best, rest := f.likeliest(0, room, lacking, all)
		if best == nil {
			break
		}
		bases, lacking, room = append(bases, best), rest, room-best.length
	}
	switch twin, rest := f.likeliest(1, maxBaseBytes, samples, all); {
	case twin != nil && len(rest) < min(all/8, len(lacking)-all/32):
		return []*pack{twin}
	case len(lacking) > all/4:
		return nil
	}
	return bases
}

// add packs a row, and returns once that is on disk.
func (f *packs) add(row *settle.Row) (label, error) {
	p := &pack{id: rand.Uint64(), length: len(row.Body), samples: delta.Sample(row.Body), users: 1}
	p.bases = f.basesFor(p.samples)
	bases, err := bodiesOf(p.bases, f.get)
	if err != nil { // The rows that need those bases report it.
		f.dropCandidates(p.bases...)
		p.bases, bases = nil, nil
	}
	_, rest := settle.CutBrief(row.Body)
	content := append(wire.AppendBytes(nil, row.Body[:len(row.Body)-len(rest)]), delta.Encode(row.Body, bases...)...)
	p.cost = uint32(len(content) + packCost)
	l := label{p, row.Key, row.Weight}
	_ = os.Mkdir(filepath.Dir(f.path), 0o700) // The write says why, if the folder is not there now.
	if err = f.dir.Replace(p.name(), content); err == nil {
		err = f.dir.Replace(l.name(), nil)
	}
	if err != nil {
		f.garbage = append(f.garbage, l.name(), p.name())
		return label{}, err
	}
	for _, base := range p.bases {
		base.users++
	}
	f.candidates = append(slices.DeleteFunc(f.candidates, func(c *pack) bool { return slices.Contains(p.bases, c) }), p.bases...)
	if f.candidates = append(f.candidates, p); len(f.candidates) > maxCandidates {
		f.dropCandidates(f.candidates[0])
	}
	return l, nil
}

func (f *packs) dropCandidates(gone ...*pack) {
	for _, p := range gone {
		p.samples, f.candidates = nil, slices.DeleteFunc(f.candidates, func(c *pack) bool { return c == p })
	}
}

// remove makes garbage of a label, and of the packs that then have no use.
func (f *packs) remove(l label) {
	f.garbage, f.unlabelled = append(f.garbage, l.name()), f.unlabelled+int64(l.cost)
	f.release(l.pack)
}

func (f *packs) release(p *pack) {
	if p.users--; p.users > 0 {
		return
	}
	f.garbage, f.unlabelled = append(f.garbage, p.name()), f.unlabelled-int64(p.cost)
	f.dropCandidates(p)
	for _, base := range p.bases {
		f.release(base)
	}
}

// sweep deletes the garbage. No label comes back after a power cut without its pack.
func (f *packs) sweep() (err error) {
	for _, areLabels := range []bool{true, false} {
		for _, name := range f.garbage {
			if err == nil && strings.HasSuffix(name, labelSuffix) == areLabels {
				err = f.dir.Remove(name)
			}
		}
		if err == nil && areLabels && len(f.garbage) > 0 {
			err = store.SyncPath(f.path)
		}
	}
	if err == nil || store.IsAbsent(err) {
		f.garbage, err = nil, nil
	}
	return err
}
