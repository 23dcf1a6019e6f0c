package budget

import (
	"cmp"
	"context"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

var leanJSON = json.JoinOptions(jsonv1.DefaultOptionsV1(), jsontext.EscapeForHTML(false), jsontext.EscapeForJS(false), jsontext.PreserveRawStrings(false))

// JSON encodes a value as encoding/json does, but with only the escapes that JSON demands. Even so a byte may become
// six, so the text is reserved as it is made and not by an estimate. Its length stays reserved.
func (a *Account) JSON(v any) ([]byte, error) {
	text := pieces{account: a.Scope()}
	defer text.account.Close()
	if err := json.MarshalWrite(&text, v, leanJSON); err != nil {
		return nil, cmp.Or(text.refusal, err)
	}
	if err := a.Reserve(text.account.Held()); err != nil {
		return nil, err
	}
	return slices.Concat(text.list...), nil
}

// ReplyJSON is JSON for a reply to another node, which stays reserved until ctx ends. See Hold.
func (p *Pool) ReplyJSON(ctx context.Context, v any) ([]byte, error) {
	account := p.Open()
	text, err := account.Until(ctx).JSON(v)
	context.AfterFunc(ctx, account.Close)
	return text, err
}

type pieces struct {
	account *Account
	list    [][]byte
	refusal error
}

func (p *pieces) Write(b []byte) (int, error) {
	if p.refusal = p.account.Reserve(int64(len(b))); p.refusal != nil {
		return 0, p.refusal
	}
	p.list = append(p.list, slices.Clone(b))
	return len(b), nil
}
