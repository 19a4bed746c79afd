package cli

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/host/secret"
)

// withClient gives cmd the flags that find an agent, and makes it call run with a client of that agent.
func withClient(cmd *cobra.Command, run func(cmd *cobra.Command, agent *client.Client, args []string) error) *cobra.Command {
	var cfg client.Config
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&cfg.Address, "http", api.DefaultAddress, "the agent's `address`, as HOST:PORT or a URL")
	tokenFile := flags.String("token-file", "", "`file` with the agent's token, if it needs one")
	caFile := flags.String("tls-ca", "", "use https, and trust the certificates in this PEM `file`")
	flags.DurationVar(&cfg.Timeout, "timeout", client.DefaultTimeout, "how long the agent may take to reply")

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		agent, err := connect(cfg, *tokenFile, *caFile)
		if err != nil {
			return usageError(err)
		}
		defer agent.Close()
		return explain(run(cmd, agent, args))
	}
	return cmd
}

// withReport makes cmd fetch one thing from an agent and show it, as JSON if --json is given.
func withReport[T any](cmd *cobra.Command, fetch func(*client.Client, context.Context) (T, error), show func(*screen, T)) *cobra.Command {
	// --json chooses a form of output, so it has no measured gain and no journal entry. It is off because people read text. Use it in
	// scripts.
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return withClient(cmd, func(cmd *cobra.Command, agent *client.Client, _ []string) error {
		report, err := fetch(agent, cmd.Context())
		if err != nil {
			return err
		}
		return output(cmd.OutOrStdout(), report, *asJSON, show)
	})
}

// withOrder makes cmd tell an agent to do something, and print its reply.
func withOrder(cmd *cobra.Command, order func(*client.Client, context.Context) (api.Done, error)) *cobra.Command {
	return withClient(cmd, func(cmd *cobra.Command, agent *client.Client, _ []string) error {
		done, err := order(agent, cmd.Context())
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), plain(done.Message))
		return err
	})
}

func connect(cfg client.Config, tokenFile, caFile string) (*client.Client, error) {
	if cfg.Timeout <= 0 {
		return nil, errors.New("--timeout must be above zero")
	}
	if tokenFile != "" {
		tokens, err := secret.ReadTokens(tokenFile)
		if err != nil {
			return nil, fmt.Errorf("--token-file: %w", err)
		}
		cfg.Token = tokens[0].Text
	}
	if caFile != "" {
		pem, err := os.ReadFile(caFile)
		if err != nil {
			return nil, fmt.Errorf("--tls-ca: %w", err)
		}
		cfg.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		if !cfg.TLS.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("--tls-ca: %s holds no PEM certificate", caFile)
		}
	}
	return client.New(cfg)
}

// explain gives a client's error its exit status and its remedy, and makes it safe to print.
func explain(err error) error {
	if _, done := errors.AsType[*ExitError](err); done || err == nil {
		return err
	}
	code, remedy := exitFailure, ""
	if _, ok := errors.AsType[*client.UnreachableError](err); ok {
		code = exitUnreachable
	}
	if refused, ok := errors.AsType[*client.RefusedError](err); ok {
		switch refused.StatusCode {
		case http.StatusBadRequest:
			code = exitUsage
		case http.StatusUnauthorized:
			remedy = "; give the token with --token-file"
		}
	}
	if _, ok := errors.AsType[x509.UnknownAuthorityError](err); ok {
		remedy = "; give the certificate with --tls-ca"
	}
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		remedy = "; start peerstat agent, or give its address with --http"
	case errors.Is(err, context.Canceled):
		err = errors.New("interrupted")
	}
	return &ExitError{Code: code, Err: errors.New(plain(err.Error()) + remedy)}
}
