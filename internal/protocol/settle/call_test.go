package settle

import (
	"testing"
	"time"
)

// A restarted node takes no named write and no OTLP request until this read of its own shard has ended.
func TestAFetchThatARestartCutsShortIsPutToTheSuccessor(t *testing.T) {
	f := newFleet(t, 1, 2)
	reader, replica := f.nodes[0], f.nodes[1]
	f.epochs(3)
	f.run(time.Minute)
	reader.crash()
	reader.wipe()
	reader.start()

	fetched := false
	replica.service.Offload = func(_, _ func()) { fetched = true } // It ends before it has read its disk.
	var got []uint32
	reader.service.Read(Query{Shard: Source{ID: reader.ID}.Shard(), To: never}, func(rows []Row, _ error) {
		for _, row := range rows {
			if row.ID == reader.ID {
				got = decodeWrites(row)
			}
		}
	})
	reader.step()
	if f.run(50 * time.Millisecond); !fetched || got != nil {
		t.Fatalf("the replica has taken the fetch: %v, and the reader has %v", fetched, got)
	}
	replica.crash()
	replica.start()
	replica.service.Read(Query{Shard: Source{ID: replica.ID}.Shard(), To: never}, func([]Row, error) {})
	replica.step()
	if f.run(200 * time.Millisecond); len(got) != 3 {
		t.Errorf("the reader has %v of its three writes", got)
	}
}
