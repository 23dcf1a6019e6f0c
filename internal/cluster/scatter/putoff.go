package scatter

import (
	"context"
	"time"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

const methodPutOff = "put-off"

// PutOff returns the ticket of a job that nobody waits for. It lets pass what comes in the next 18 s.
func (t Ticket) PutOff() Ticket {
	t.Admitted += int64(18 * time.Second)
	return t
}

// PutOff tells a store that nobody waits any more for the jobs with some ticket. If it does not hear, they keep their turn.
func PutOff(store *transport.Peer, t Ticket) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	var e wire.Encoder
	e.Int(int(t.Class))
	e.Varint(t.Admitted)
	_, _ = store.Call(ctx, methodPutOff, e.B)
}

// ServePutOff makes a store hear PutOff.
func ServePutOff(server *transport.Server, putOff func(Ticket)) {
	server.Share(methodPutOff)
	server.Handle(methodPutOff, func(_ context.Context, request []byte) ([]byte, error) {
		d := wire.NewDecoder(request)
		class, admitted := d.Int(), d.Varint()
		if class < 0 || class >= int(Classes) {
			d.Fail(wire.ErrMalformed)
		}
		if err := d.Finish(); err != nil {
			return nil, err
		}
		putOff(Ticket{Class: Class(class), Admitted: admitted})
		return nil, nil
	})
}
