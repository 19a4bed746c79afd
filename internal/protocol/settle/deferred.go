package settle

// A sum or a read may need sixty rows of many megabytes each. It keeps only the first of them in memory. The others
// are deferred: they have no Body, and Figures has the store give each again when its turn comes.

const (
	// DeferredFrom is the length of the shortest body that may be deferred.
	DeferredFrom = 64 << 10
	// keptBytes is how much of such bodies a job keeps.
	keptBytes = 4 << 20
)

// deferral stands for a body that is in the store.
type deferral struct {
	size int
	load func() (body []byte, ok bool)
}

// Size returns the length of the row's body, even if that is deferred.
func (row Row) Size() int {
	if row.IsDeferred() {
		return row.deferred.size
	}
	return len(row.Body)
}

// IsDeferred reports whether the row has no Body until it is Loaded. Only those that Figures is given may be.
func (row Row) IsDeferred() bool { return row.deferred != nil }

// Loaded returns the row with its Body. It may wait for the disk. After an error the job's result is not used.
func (row Row) Loaded() (Row, error) {
	if !row.IsDeferred() {
		return row, nil
	}
	body, ok := row.deferred.load()
	if !ok {
		return row, ErrUnreached
	}
	row.Body, row.deferred = body, nil
	return row, nil
}

// getParts is get for rows that go to Figures. Deferred ones may yet be missed, so the caller must look for misses again afterwards.
func (m *misses) getParts(store Store, key Key) []Row {
	rows := m.get(store, key)
	for i, row := range rows {
		if len(row.Body) < DeferredFrom {
			continue
		}
		if m.kept <= keptBytes {
			m.kept += len(row.Body)
			continue
		}
		figures := dropMembers([]Row{row})[0].Body
		if len(figures) >= DeferredFrom { // Only its list of members stays.
			rows[i].Body = append([]byte(nil), row.Body[:len(row.Body)-len(figures)]...)
			rows[i].deferred = &deferral{len(figures), m.reloader(store, key, row.Weight)}
		}
	}
	return rows
}

// reloader returns a deferral's load. A row may have grown by its first call. The sum then has more than its weight says, and is made again.
// But all calls give one version, and a booking's is the one whose members are listed.
func (m *misses) reloader(store Store, key Key, weight uint64) func() ([]byte, bool) {
	mayGrow := !key.hasMembers()
	return func() ([]byte, bool) {
		rows := m.get(store, key)
		if rows == nil {
			return nil, false
		}
		if rows[0].Weight < weight || rows[0].Weight > weight && !mayGrow {
			m.abandoned = true
			return nil, false
		}
		weight, mayGrow = rows[0].Weight, false
		return dropMembers(rows)[0].Body, true
	}
}
