package scrape

import (
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"regexp"
	"slices"

	"peerstat/internal/figures/summary"
)

const (
	textFormat = "text/plain;version=0.0.4"
	// Only protobuf carries native histograms and, from Go's library, each counter's own start time.
	protobufFirst = "application/vnd.google.protobuf;proto=io.prometheus.client.MetricFamily;encoding=delimited," + textFormat + ";q=0.5"
)

// newClient returns a client that shows a URL's secrets to its host alone: it uses no proxy, and follows
// no redirect to another host or out of TLS. It keeps no connection, which would hide all workers but one.
func newClient() *http.Client {
	return &http.Client{
		Transport: &http.Transport{DisableCompression: true, DisableKeepAlives: true, MaxResponseHeaderBytes: 64 << 10},
		CheckRedirect: func(next *http.Request, via []*http.Request) error {
			if first := via[0].URL; next.URL.Host != first.Host || first.Scheme == "https" && next.URL.Scheme != "https" || len(via) > 3 {
				return http.ErrUseLastResponse
			}
			return nil
		},
	}
}

// fetch reads the endpoint into the page. Its errors hold no part of the URL but the host.
func (p *page) fetch(ctx context.Context, client *http.Client, endpoint *url.URL, token string) error {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { p.socket = socketOf(got.Conn) }})
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint.String(), nil)
	if err != nil {
		return errURL
	}
	request.Header.Set("Accept", textFormat)
	if slices.ContainsFunc(p.selectors, func(s selector) bool { return s.Kind != summary.Gauge }) {
		request.Header.Set("Accept", protobufFirst)
	}
	request.Header.Set("Accept-Encoding", "identity")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	reply, err := client.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		// What net/http quotes is the URL, or a reply that may repeat it.
		return errors.New(regexp.MustCompile(`"(?s:.*)`).ReplaceAllString(failure.Err.Error(), "…"))
	} else if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode == http.StatusUnauthorized && token == "" {
		return errors.New("it replied 401 Unauthorized; if it takes a bearer token, pass --scrape-token-file")
	}
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("it replied %d %s", reply.StatusCode, http.StatusText(reply.StatusCode))
	}
	if coding := reply.Header.Get("Content-Encoding"); slices.Contains([]string{"gzip", "deflate", "br", "zstd"}, coding) {
		return fmt.Errorf("the page is compressed with %s, although plain text was asked for", coding)
	}
	media, _, _ := mime.ParseMediaType(reply.Header.Get("Content-Type"))
	return p.read(reply.Body, media, reply.ContentLength >= 0 || len(reply.TransferEncoding) > 0 || reply.ProtoMajor > 1)
}

// read takes a page in any format. Some endpoints have one, whatever they are asked for, and most that name none write text.
func (p *page) read(body io.Reader, media string, framed bool) (err error) {
	limited := &io.LimitedReader{R: body, N: maxBody + 1}
	if media == "application/vnd.google.protobuf" {
		err = p.readProtobuf(limited)
	} else {
		err = p.readText(limited, media == "application/openmetrics-text", framed)
	}
	switch {
	case limited.N == 0:
		return fmt.Errorf("the page is larger than %d MiB", maxBody>>20)
	case err == nil && (p.markup || media == "application/json") && !slices.ContainsFunc(p.found, func(f found) bool { return f.present }):
		return errors.New("the page is HTML or JSON; check the URL's path")
	}
	p.finish()
	return err
}
