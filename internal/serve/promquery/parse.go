package promquery

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"peerstat/internal/figures/match"
)

const (
	maxText = 16 << 10
	// maxCopies bounds how often a label's value can be repeated in another by nested calls, which the limit on samples does not see.
	maxCopies = 64
)

// badRequestError is a fault in what was asked.
type badRequestError struct{ error }

func (e badRequestError) Unwrap() error { return e.error }

func badRequest(format string, args ...any) error {
	return badRequestError{fmt.Errorf(format, args...)}
}

// Parse reads a query, and checks it against the ceilings on its text.
func Parse(text string) (parser.Expr, error) {
	patterns, err := checkText(text)
	if err != nil {
		return nil, err
	}
	expr, err := parser.ParseExpr(text)
	if err != nil {
		return nil, badRequestError{err}
	}
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		switch n := node.(type) {
		case *parser.VectorSelector:
			_, err = newSelector(n.LabelMatchers, naming{})
		case *parser.Call:
			if n.Func.Name == "label_replace" {
				patterns, err = patterns.With("label_replace=~" + strconv.Quote(literal(n.Args[4])))
			}
			err = errors.Join(err, checkCopies(n, path))
			if labelArgs(n) != nil {
				err = errors.Join(err, checkName(n.Func.Name, n.Args[1]))
			}
		case *parser.AggregateExpr:
			if n.Op == parser.COUNT_VALUES {
				err = checkName(n.Op.String(), n.Param)
			}
		}
		return err
	})
	if err == nil && labellingOf(expr, 0).longest > maxText {
		err = fmt.Errorf("label_join and label_replace may put up to %d KiB of the query's text into a value", maxText>>10)
	}
	if err != nil {
		return nil, badRequestError{err}
	}
	return expr, nil
}

func parseSelector(text string) ([]*labels.Matcher, error) {
	if _, err := checkText(text); err != nil {
		return nil, err
	}
	matchers, err := parser.ParseMetricSelector(text)
	if err != nil {
		return nil, badRequestError{err}
	}
	return matchers, nil
}

// checkText holds a text's patterns to the ceilings of package match, before Prometheus's parser compiles them without any.
func checkText(text string) (patterns match.Set, err error) {
	if len(text) > maxText {
		return nil, badRequest("the query is longer than %d KiB", maxText>>10)
	}
	var item, before parser.Item
	for lexer := parser.Lex(text); item.Typ != parser.EOF && item.Typ != parser.ERROR; {
		if item.Typ != parser.COMMENT {
			before = item
		}
		lexer.NextItem(&item)
		if item.Typ != parser.STRING || before.Typ != parser.EQL_REGEX && before.Typ != parser.NEQ_REGEX {
			continue
		}
		pattern, _ := strutil.Unquote(item.Val) // The parser reports a bad string.
		if patterns, err = patterns.With("matching=~" + strconv.Quote(pattern)); err != nil {
			return nil, badRequestError{err}
		}
	}
	return patterns, nil
}

func checkName(function string, label parser.Expr) error {
	if !model.UTF8Validation.IsValidLabelName(literal(label)) {
		return fmt.Errorf("%s cannot make a label named %.40q", function, literal(label))
	}
	return nil
}

func checkCopies(call *parser.Call, path []parser.Node) error {
	copies := copiesBy(call)
	for _, outer := range path {
		copies = min(copies*copiesBy(outer), maxCopies+1)
	}
	if copies > maxCopies {
		return fmt.Errorf("label_join and label_replace may put up to %d values into one", maxCopies)
	}
	return nil
}

func copiesBy(node parser.Node) int {
	call, isCall := node.(*parser.Call)
	switch {
	case isCall && call.Func.Name == "label_join":
		return max(len(call.Args)-3, 1)
	case isCall && call.Func.Name == "label_replace":
		return max(strings.Count(literal(call.Args[2]), "$"), 1)
	}
	return 1
}

// literal returns the value of a string argument, or "" for any other.
func literal(arg parser.Expr) string {
	switch n := arg.(type) {
	case *parser.StringLiteral:
		return n.Val
	case *parser.ParenExpr:
		return literal(n.Expr)
	case *parser.StepInvariantExpr:
		return literal(n.Expr)
	}
	return ""
}
