package httpapi

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"peerstat/api"
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/roster"
)

// defaultPage is how many members a page has unless the request says.
const defaultPage = 1000

func (s *Server) members(w http.ResponseWriter, r *http.Request) {
	q, err := readMembersQuery(r.URL.RawQuery)
	if err != nil {
		s.refuse(w, http.StatusBadRequest, "http_bad_request", err.Error())
		return
	}
	found, ok := s.list(w, r, "members", func(ctx context.Context) (roster.List, error) { return s.agent.Members(ctx, q) })
	if !ok {
		return
	}
	defer s.fetches.Release(missingWeight)
	body := api.Members{Epoch: found.Epoch, Members: make([]api.Member, len(found.Nodes)), Truncated: found.Truncated}
	for i, m := range found.Nodes {
		body.Members[i] = api.Member{
			Name: m.Name, Region: m.Region, Version: m.Release, ID: m.ID.String(), State: string(m.State), Reason: m.Reason, LastCounted: m.LastCounted.UTC(),
		}
		for _, p := range m.Problems {
			body.Members[i].Problems = append(body.Members[i].Problems, api.Problem(p))
		}
	}
	if found.Health != nil {
		body.Health = healthOf(found.Health)
	}
	if next := found.Next; next != nil {
		body.Next = base64.RawURLEncoding.EncodeToString(append(binary.BigEndian.AppendUint64(nil, next.Node), next.Region...))
	}
	reply(w, http.StatusOK, body)
}

func healthOf(h *roster.Health) *api.Health {
	body := &api.Health{
		Heard: h.Heard, Unheard: h.Unheard, OtherFormat: h.OtherFormat, WithProblems: h.Troubled,
		Versions: []api.VersionCount{}, Problems: []api.ProblemCount{},
	}
	for _, release := range mostCommonFirst(h.Releases) {
		body.Versions = append(body.Versions, api.VersionCount{Version: release, Nodes: h.Releases[release]})
	}
	for _, code := range mostCommonFirst(h.Codes) {
		body.Problems = append(body.Problems, api.ProblemCount{Code: code, Nodes: h.Codes[code]})
	}
	return body
}

func mostCommonFirst(counts map[string]int) []string {
	return slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], strings.Compare(a, b)) })
}

func (s *Server) missing(w http.ResponseWriter, r *http.Request) {
	found, ok := s.list(w, r, "missing nodes", s.agent.Missing)
	if !ok {
		return
	}
	defer s.fetches.Release(missingWeight)
	body := api.Missing{Nodes: []api.Absentee{}, Truncated: found.Truncated, MissingRegions: s.view.Counts().MissingRegions}
	for _, n := range found.Nodes {
		body.Nodes = append(body.Nodes, api.Absentee{Name: n.Name, Region: n.Region, LastSeen: n.LastSeen.UTC(), State: string(n.State), Reason: n.Reason})
	}
	reply(w, http.StatusOK, body)
}

// list fetches a list of nodes, or replies with why it cannot. With a list the caller holds missingWeight of the fetches.
func (s *Server) list(w http.ResponseWriter, r *http.Request, of string, fetch func(context.Context) (roster.List, error)) (roster.List, bool) {
	if !s.queue(w, r, s.fetches, missingWeight) {
		return roster.List{}, false
	}
	allow(w, fetchTimeout)
	ctx, cancel := context.WithTimeout(r.Context(), fetchTimeout)
	defer cancel()
	found, err := fetch(ctx)
	if err != nil {
		s.fetches.Release(missingWeight)
		fail(w, http.StatusServiceUnavailable, fmt.Sprintf("the list of %s is not available: %v", of, err))
	}
	return found, err == nil
}

func readMembersQuery(raw string) (roster.Query, error) {
	q := roster.Query{Limit: defaultPage}
	values, err := url.ParseQuery(raw)
	if err != nil {
		return q, fmt.Errorf("bad parameters: %w", err)
	}
	for name, given := range values {
		value := given[0]
		switch {
		case name == "_":
		case len(given) > 1:
			return q, fmt.Errorf("the parameter %.64q is given twice", name)
		case name == "region":
			q.Region = value
		case name == "version":
			q.Release = value
		case name == "state":
			if q.State = roster.State(value); !slices.Contains(api.MemberStates, value) {
				return q, fmt.Errorf("the state %.64q must be one of %s", value, strings.Join(api.MemberStates, ", "))
			}
		case (name == "health" || name == "problems") && value != "true" && value != "false":
			return q, fmt.Errorf("the parameter %s must be true or false", name)
		case name == "health":
			q.WithProblems = value == "true"
		case name == "problems":
			q.OnlyProblems = value == "true"
		case name == "limit":
			if q.Limit, err = strconv.Atoi(value); err != nil || q.Limit < 1 || q.Limit > roster.MaxPage {
				return q, fmt.Errorf("the limit %.64q must be a number from 1 to %d", value, roster.MaxPage)
			}
		case name == "page" && value == "":
		case name == "page":
			b, err := base64.RawURLEncoding.DecodeString(value)
			if err != nil || len(b) <= 8 {
				return q, errors.New("the page must be the next of an earlier reply")
			}
			q.From = roster.Cursor{Region: string(b[8:]), Node: binary.BigEndian.Uint64(b)}
		default:
			return q, fmt.Errorf("unknown parameter %.64q: this route takes region, state, version, health, problems, limit and page", name)
		}
	}
	// A survey takes these to every node.
	if longest := max(len(q.Region), len(q.Release), len(q.From.Region)); longest > ident.MaxName && (q.WithProblems || q.OnlyProblems) {
		return q, fmt.Errorf("no region or version is longer than %d bytes", ident.MaxName)
	}
	return q, nil
}
