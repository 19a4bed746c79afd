package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// readCustomers has some connections ask one agent for the latest epoch of one customer after another, as a rate limiter would.
func (r *round) readCustomers() {
	const connections, lasts, busiest = 8, 5 * time.Second, 1000
	agent := r.url()
	r.time("one customer at a time", func() func() (string, error) {
		var mu sync.Mutex
		var times []time.Duration
		var all errgroup.Group
		for until, n := time.Now().Add(lasts), 0; n < connections; n++ {
			all.Go(func() error {
				for began := time.Now(); began.Before(until); began = time.Now() {
					match := url.QueryEscape(fmt.Sprintf("customer=%q", customerName(rand.IntN(min(busiest, *customers)))))
					text, err := fetch(client.Get(agent + "/v1/answer?metric=requests&match=" + match))
					if err != nil || !bytes.Contains(text, []byte(`"sum":`)) {
						return fmt.Errorf("%.200s (%w)", text, err)
					}
					mu.Lock()
					times = append(times, time.Since(began))
					mu.Unlock()
				}
				return nil
			})
		}
		err := all.Wait()
		return func() (string, error) {
			if slices.Sort(times); err != nil {
				return "", err
			}
			return fmt.Sprintf("%.0f a second, p99 %v", float64(len(times))/lasts.Seconds(), times[len(times)*99/100].Round(time.Microsecond)), nil
		}
	})
}
