#include "go_asm.h"
#include "textflag.h"

// SHA-256 as FIPS 180-4 gives it, with one message in each of a register's sixteen words.
// Z0 to Z7 are the working variables, Z16 to Z31 the last sixteen words of the schedule, and Z8 to Z11 are scratch.
// Z12 has the keys' sizes, Z13 the bits from the current word to the end of each key, and Z14 how many blocks each has.

// Truth tables for VPTERNLOGD.
#define XOR3 $0x96
#define CHOOSE $0xca
#define MAJORITY $0xe8

// MASKS stores, for eight lanes, a bit for each byte of the current block that the key has. Z11 is all ones.
#define MASKS(left, at) \
	VPMOVZXDQ left, Z9;      \
	VPSLLVQ   Z9, Z11, Z9;   \
	VPXORQ    Z9, Z11, Z9;   \
	VMOVDQU64 Z9, at(SP)

// LOAD reads the block at DX, but no byte past the key's end.
#define LOAD(lane, w) \
	MOVQ       (8*lane)(SI), AX;  \
	KMOVQ      (8*lane)(SP), K2;  \
	VMOVDQU8.Z (AX)(DX*1), K2, w; \
	VPSHUFB    Z15, w, w

// PAD sets the bit that follows a key, if that is in this word. Z10 has the top bit, and Z11 has 32.
#define PAD(w) \
	VPSRLVD Z13, Z10, Z8; \
	VPORD   Z8, w, w;     \
	VPSUBD  Z11, Z13, Z13

#define BROADCAST(n, v) \
	MOVL         $n, AX; \
	VPBROADCASTD AX, v

// WORDS transposes the 4 by 4 words in each quarter of four registers, and QUARTERS transposes those quarters.
#define WORDS(a, b, c, d) \
	VPUNPCKLDQ  b, a, Z8;   \
	VPUNPCKHDQ  b, a, Z9;   \
	VPUNPCKLDQ  d, c, Z10;  \
	VPUNPCKHDQ  d, c, Z11;  \
	VPUNPCKLQDQ Z10, Z8, a; \
	VPUNPCKHQDQ Z10, Z8, b; \
	VPUNPCKLQDQ Z11, Z9, c; \
	VPUNPCKHQDQ Z11, Z9, d

#define QUARTERS(a, b, c, d) \
	VSHUFI32X4 $0x44, b, a, Z8;   \
	VSHUFI32X4 $0xee, b, a, Z9;   \
	VSHUFI32X4 $0x44, d, c, Z10;  \
	VSHUFI32X4 $0xee, d, c, Z11;  \
	VSHUFI32X4 $0x88, Z10, Z8, a; \
	VSHUFI32X4 $0xdd, Z10, Z8, b; \
	VSHUFI32X4 $0x88, Z11, Z9, c; \
	VSHUFI32X4 $0xdd, Z11, Z9, d

// SIGMA adds to sum the exclusive or of x, rotated right by i and by j, and moved right by k with op.
#define SIGMA(x, i, j, op, k, sum) \
	VPRORD     $i, x, Z8;         \
	VPRORD     $j, x, Z9;         \
	op         $k, x, Z10;        \
	VPTERNLOGD XOR3, Z10, Z9, Z8; \
	VPADDD     Z8, sum, sum

#define ROUND(n, w, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (4*n)(AX), w, Z11;   \
	VPADDD      Z11, h, h;           \
	VMOVDQA32   e, Z11;              \
	VPTERNLOGD  CHOOSE, g, f, Z11;   \
	VPADDD      Z11, h, h;           \
	SIGMA(e, 6, 11, VPRORD, 25, h);  \
	VPADDD      h, d, d;             \
	VMOVDQA32   a, Z11;              \
	VPTERNLOGD  MAJORITY, c, b, Z11; \
	VPADDD      Z11, h, h;           \
	SIGMA(a, 2, 13, VPRORD, 22, h)

// SCHEDULE replaces a word by the one that comes sixteen later, given those that come 1, 9 and 14 later.
#define SCHEDULE(w, w1, w9, w14) \
	SIGMA(w1, 7, 18, VPSRLD, 3, w); \
	VPADDD w9, w, w;                \
	SIGMA(w14, 17, 19, VPSRLD, 10, w)

#define START(n, v) \
	VPBROADCASTD (4*n)(AX), v; \
	VMOVDQU32    v, (64*n)(DI)

// FINISH adds a working variable to the state, which changes only in the lanes that had this block.
#define FINISH(n, v) \
	VPADDD    (64*n)(DI), v, v; \
	VMOVDQU32 v, K1, (64*n)(DI)

// func hashLanesAVX512(state *[8][lanes]uint32, keys *[lanes]*byte, sizes *[lanes]uint32, first *[8]uint32, constants *[64]uint32, order *[16]byte)
TEXT ·hashLanesAVX512(SB), NOSPLIT, $128-48
	MOVQ            state+0(FP), DI
	MOVQ            keys+8(FP), SI
	MOVQ            sizes+16(FP), AX
	VMOVDQU32       (AX), Z12
	VPSLLD          $3, Z12, Z13
	BROADCAST(72, Z14) // The padding has at least nine bytes, and fills the last block.
	VPADDD          Z12, Z14, Z14
	VPSRLD          $6, Z14, Z14
	MOVQ            order+40(FP), AX
	VBROADCASTI32X4 (AX), Z15
	MOVQ            first+24(FP), AX
	START(0, Z0)
	START(1, Z1)
	START(2, Z2)
	START(3, Z3)
	START(4, Z4)
	START(5, Z5)
	START(6, Z6)
	START(7, Z7)
	XORL            BX, BX // blocks done
	XORL            DX, DX // their bytes

block:
	VPBROADCASTD BX, Z8
	VPCMPGTD     Z8, Z14, K1
	KORTESTW     K1, K1
	JZ           done
	VPSRAD       $3, Z13, Z8
	VPXORD       Z9, Z9, Z9
	VPMAXSD      Z9, Z8, Z8
	VPTERNLOGD   $0xff, Z11, Z11, Z11
	MASKS(Y8, 0)
	VEXTRACTI64X4 $1, Z8, Y8
	MASKS(Y8, 64)
	LOAD(0, Z16)
	LOAD(1, Z17)
	LOAD(2, Z18)
	LOAD(3, Z19)
	LOAD(4, Z20)
	LOAD(5, Z21)
	LOAD(6, Z22)
	LOAD(7, Z23)
	LOAD(8, Z24)
	LOAD(9, Z25)
	LOAD(10, Z26)
	LOAD(11, Z27)
	LOAD(12, Z28)
	LOAD(13, Z29)
	LOAD(14, Z30)
	LOAD(15, Z31)
	WORDS(Z16, Z17, Z18, Z19)
	WORDS(Z20, Z21, Z22, Z23)
	WORDS(Z24, Z25, Z26, Z27)
	WORDS(Z28, Z29, Z30, Z31)
	QUARTERS(Z16, Z20, Z24, Z28)
	QUARTERS(Z17, Z21, Z25, Z29)
	QUARTERS(Z18, Z22, Z26, Z30)
	QUARTERS(Z19, Z23, Z27, Z31)
	BROADCAST(0x80000000, Z10)
	BROADCAST(32, Z11)
	PAD(Z16)
	PAD(Z17)
	PAD(Z18)
	PAD(Z19)
	PAD(Z20)
	PAD(Z21)
	PAD(Z22)
	PAD(Z23)
	PAD(Z24)
	PAD(Z25)
	PAD(Z26)
	PAD(Z27)
	PAD(Z28)
	PAD(Z29)
	PAD(Z30)
	PAD(Z31)

	// A key's last block ends with its length in bits.
	INCL         BX
	VPBROADCASTD BX, Z8
	VPCMPEQD     Z8, Z14, K2
	VPSLLD       $3, Z12, K2, Z31

	MOVQ constants+32(FP), AX
	MOVL $4, CX

sixteen:
	ROUND(0, Z16, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	ROUND(1, Z17, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	ROUND(2, Z18, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	ROUND(3, Z19, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	ROUND(4, Z20, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	ROUND(5, Z21, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	ROUND(6, Z22, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	ROUND(7, Z23, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	ROUND(8, Z24, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	ROUND(9, Z25, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	ROUND(10, Z26, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	ROUND(11, Z27, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	ROUND(12, Z28, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	ROUND(13, Z29, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	ROUND(14, Z30, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	ROUND(15, Z31, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	DECL CX
	JZ   finish
	SCHEDULE(Z16, Z17, Z25, Z30)
	SCHEDULE(Z17, Z18, Z26, Z31)
	SCHEDULE(Z18, Z19, Z27, Z16)
	SCHEDULE(Z19, Z20, Z28, Z17)
	SCHEDULE(Z20, Z21, Z29, Z18)
	SCHEDULE(Z21, Z22, Z30, Z19)
	SCHEDULE(Z22, Z23, Z31, Z20)
	SCHEDULE(Z23, Z24, Z16, Z21)
	SCHEDULE(Z24, Z25, Z17, Z22)
	SCHEDULE(Z25, Z26, Z18, Z23)
	SCHEDULE(Z26, Z27, Z19, Z24)
	SCHEDULE(Z27, Z28, Z20, Z25)
	SCHEDULE(Z28, Z29, Z21, Z26)
	SCHEDULE(Z29, Z30, Z22, Z27)
	SCHEDULE(Z30, Z31, Z23, Z28)
	SCHEDULE(Z31, Z16, Z24, Z29)
	ADDQ $64, AX
	JMP  sixteen

finish:
	FINISH(0, Z0)
	FINISH(1, Z1)
	FINISH(2, Z2)
	FINISH(3, Z3)
	FINISH(4, Z4)
	FINISH(5, Z5)
	FINISH(6, Z6)
	FINISH(7, Z7)
	ADDQ $64, DX
	JMP  block

done:
	VZEROUPPER
	RET
