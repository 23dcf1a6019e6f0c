package transport

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
)

// A unary call is an ordinary gRPC call, on the link's connection. It is here to be measured
// against frames on the link's stream.
const unaryMethod = "Scan"

// invoke makes c a unary call of the method "scan".
func (c Call) invoke(ctx context.Context, conn *grpc.ClientConn, request []byte) {
	var reply []byte
	err := conn.Invoke(ctx, "/"+serviceName+"/"+unaryMethod, mem.BufferSlice{mem.SliceBuffer(request)}, &reply, grpc.ForceCodecV2(rawCodec{}))
	if err == nil {
		c.link.peer.heard(c.link)
	}
	if done := c.link.claim(c.id); done != nil {
		done(reply, err)
	}
}

func (s *Server) serveUnary(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	var request []byte
	if err := decode(&request); err != nil {
		return nil, err
	}
	reply, err := s.handlers["scan"](ctx, "", request)
	return mem.BufferSlice{mem.SliceBuffer(reply)}, err
}
