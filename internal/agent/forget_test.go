//go:build linux

package agent

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"peerstat/api"
	"peerstat/internal/base/ident"
	"peerstat/internal/host/rowstore"
	"peerstat/internal/protocol/settle/body"
	"peerstat/internal/testtool"
)

func TestAForgetIsOnDiskWhenItIsConfirmed(t *testing.T) {
	t.Parallel()
	a := start(t, Config{Name: "a", Bind: "127.0.0.1:0", DataDir: t.TempDir()})
	t.Cleanup(func() { end(a) })
	seeds := []string{a.bind.String()}
	b, gone := start(t, Config{Name: "b", Bind: "127.0.0.1:0", Join: seeds}), start(t, Config{Name: "gone", Bind: "127.0.0.1:0", Join: seeds})
	awaitCount(t, a, b, gone)
	crash(gone)
	last := a.Status().Epoch
	eventually(t, a, "it is long gone", func() bool { return a.Latest().Epoch > last+1 })
	eventually(t, a, "it is forgotten", func() bool {
		err := a.Forget(t.Context(), api.Forget{Names: []string{"gone"}})
		if errors.Is(err, errForgetUnsaved) { // The host is slow.
			err = a.saveForgotten(t.Context())
		}
		return err == nil
	})
	dir := filepath.Join(t.TempDir(), "rows")
	testtool.Must(t, os.CopyFS(dir, os.DirFS(a.rows.dir)))
	saved := rowstore.Open(dir, 0, func(error) {})
	defer saved.Close()
	for key := range saved.All() {
		if key.ID.Range().Has(ident.Of("fra", "gone")) {
			row, err := saved.Get(key)
			testtool.Must(t, err)
			figures, err := body.Decode(row.Body)
			testtool.Must(t, err)
			if tenure, _ := figures.Tenure(); tenure.Ended {
				return
			}
		}
	}
	t.Error("the disk has no write-off")
}
