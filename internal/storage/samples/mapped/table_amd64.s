//go:build !purego

#include "textflag.h"

// Each word is loaded once, so the checksum is of the very bytes that are stored.
#define WORD_AT(offset) \
	MOVQ   offset(SI), BX; \
	MOVQ   BX, offset(DI); \
	CRC32Q BX, AX

// func copyLineSSE42(dst *line, src *[lineSize]byte, sum uint32) uint32
TEXT ·copyLineSSE42(SB), NOSPLIT, $0-28
	MOVQ dst+0(FP), DI
	MOVQ src+8(FP), SI
	MOVL sum+16(FP), AX
	NOTL AX
	WORD_AT(0)
	WORD_AT(8)
	WORD_AT(16)
	WORD_AT(24)
	WORD_AT(32)
	WORD_AT(40)
	WORD_AT(48)
	WORD_AT(56)
	NOTL AX
	MOVL AX, ret+24(FP)
	RET
