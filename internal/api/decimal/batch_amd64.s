#include "textflag.h"
#include "go_asm.h"

// 10^n is the product of item n%8 of the first eight, and item n/8 of the others.
DATA powers<>+0(SB)/8, $1e0
DATA powers<>+8(SB)/8, $1e1
DATA powers<>+16(SB)/8, $1e2
DATA powers<>+24(SB)/8, $1e3
DATA powers<>+32(SB)/8, $1e4
DATA powers<>+40(SB)/8, $1e5
DATA powers<>+48(SB)/8, $1e6
DATA powers<>+56(SB)/8, $1e7
DATA powers<>+64(SB)/8, $1e0
DATA powers<>+72(SB)/8, $1e8
DATA powers<>+80(SB)/8, $1e16
GLOBL powers<>(SB), RODATA|NOPTR, $128

#define ALL(value, z) MOVQ $value, AX; VPBROADCASTQ AX, z

// NEXT repeats a pass for the next eight values, or else goes back to the first eight.
#define NEXT(pass) ADDQ $64, DI; SHRQ $8, CX; JNZ pass; MOVQ R8, DI; MOVQ R9, CX

// KEEP and TAKE carry three vectors from one pass to the next.
#define KEEP(a, b, c) VMOVDQU64 a, Batch_leads(DI); VMOVDQU64 b, Batch_middles(DI); VMOVDQU64 c, Batch_lasts(DI)
#define TAKE(a, b, c) VMOVDQU64 Batch_leads(DI), a; VMOVDQU64 Batch_middles(DI), b; VMOVDQU64 Batch_lasts(DI), c

// SPELL is spell, in place. Z10 and Z11 are lost.
#define SPELL(z) \
	VPMULUDQ Z25, z, Z10   \
	VPSRLQ   $40, Z10, Z10 \
	VPMULUDQ Z26, Z10, Z11 \
	VPSUBQ   Z11, z, z     \
	VPSLLQ   $32, z, z     \
	VPORQ    Z10, z, z     \
	VPMULHUW Z27, z, Z10   \
	VPSRLW   $3, Z10, Z10  \
	VPMULLW  Z28, Z10, Z11 \
	VPSUBW   Z11, z, z     \
	VPSLLD   $16, z, z     \
	VPORQ    Z10, z, z     \
	SPELLPAIRS(z)

// SPELLPAIRS turns each word under 100 into its two digits.
#define SPELLPAIRS(z) \
	VPMULHUW Z29, z, Z10   \
	VPMULLW  Z30, Z10, Z11 \
	VPSUBW   Z11, z, z     \
	VPSLLW   $8, z, z      \
	VPORQ    Z10, z, z

// This follows Put and shortest, but scales in floating point: up to 10^22 a power of ten is a float, and a fused
// multiplication gives exactly what the product lost by rounding. Whole numbers go the same way, and end before their point.
// Each step needs the one before, so there are several short passes, whose rounds the processor can overlap.
//
// func fillAVX512(b *Batch, values *float64, present uint64)
TEXT ·fillAVX512(SB), NOSPLIT, $0-24
	MOVQ b+0(FP), R8
	MOVQ values+8(FP), SI
	MOVQ present+16(FP), R9
	MOVQ R8, DI
	MOVQ R9, CX
	ALL(17, Z12)
	ALL(1441151881, Z13)         // 2^57 / 1e8
	ALL(0xcccccccd, Z14)         // 2^35 / 10
	ALL(0x3eb0c6f7a0b5ed8d, Z16) // 1e-6
	ALL(1075, Z17)               // the exponent of 2^52
	ALL(78913, Z18)              // 2^18 * log10(2)
	ALL(0x3ffff, Z19)
	ALL(1, Z20)
	ALL(10, Z21)
	ALL(0x3e45798ee2308c3a, Z22) // 1e-8
	ALL(100000000, Z23)
	VPMULUDQ Z23, Z23, Z24       // 1e16
	ALL(109951163, Z25)          // 2^40 / 1e4
	ALL(10000, Z26)
	ALL(0x0000147b0000147b, Z27) // 2^19 / 100
	ALL(0x0000006400000064, Z28)
	ALL(0x199a199a199a199a, Z29) // 2^16 / 10
	ALL(0x000a000a000a000a, Z30)
	ALL(const_zeros, Z31)

scale:
	KMOVB     CX, K1
	VMOVUPD.Z (SI), K1, Z0
	VCMPPD    $0x1d, Z16, Z0, K1 // at least 1e-6
	VPSRLQ    $52, Z0, Z1
	VPCMPQ    $2, Z17, Z1, K1, K1 // and under 2^53
	VBLENDMPD Z0, Z16, K1, Z0    // so that no other value slows the arithmetic

	// The scale: Z2 is its decimals, Z3 ten to that power, and Z1 half of its gap.
	VPSRLQ   $52, Z0, Z1
	VPSUBQ   Z1, Z17, Z1
	VPMULUDQ Z18, Z1, Z2
	VPADDQ   Z19, Z2, Z2
	VPSRLQ   $18, Z2, Z2
	VPSRLQ   $3, Z2, Z4
	VPERMPD  powers<>+0(SB), Z2, Z3
	VPERMPD  powers<>+64(SB), Z4, Z4
	VMULPD   Z4, Z3, Z3
	VPADDQ   Z20, Z1, Z1
	VPSLLQ   $52, Z1, Z1
	VPSUBQ   Z1, Z3, Z1

	// The scaled value: Z6 is its whole part, and Z5 its fraction.
	VMULPD      Z3, Z0, Z4
	VMOVAPD     Z4, Z5
	VFMSUB231PD Z3, Z0, Z5
	VRNDSCALEPD $9, Z5, Z7 // down
	VSUBPD      Z7, Z5, Z5
	VCVTTPD2QQ  Z4, Z6
	VCVTTPD2QQ  Z7, Z7
	VPADDQ      Z7, Z6, Z6

	// Z7 is its last digit. To take off about all of its multiples of 1e8 leaves 32 bits.
	VMULPD     Z22, Z4, Z4
	VCVTTPD2QQ Z4, Z4
	VPSUBQ     Z20, Z4, Z4
	VPMULUDQ   Z23, Z4, Z4
	VPSUBQ     Z4, Z6, Z7
	VPMULUDQ   Z14, Z7, Z4
	VPSRLQ     $35, Z4, Z4
	VPMULUDQ   Z21, Z4, Z4
	VPSUBQ     Z4, Z7, Z7

	// K2 says that the multiple of ten below reads back as the value, and K3 that the one above does.
	VCVTQQ2PD Z7, Z4
	VSUBPD    Z4, Z1, Z4
	VCMPPD    $0x11, Z4, Z5, K2
	VPSUBQ    Z7, Z21, Z8
	VCVTQQ2PD Z8, Z4
	VSUBPD    Z1, Z4, Z4
	VCMPPD    $0x1e, Z4, Z5, K3

	// Z9 is the digits. The last bit joins the fraction, so that a tie is rounded to the even one.
	VPANDQ    Z20, Z6, Z4
	VPSUBQ    Z4, Z6, Z9
	VCVTQQ2PD Z4, Z4
	VADDPD    Z4, Z5, Z5
	VCVTPD2QQ Z5, Z5
	VPADDQ    Z5, Z9, Z9
	VPSUBQ    Z7, Z6, K2, Z9
	VPADDQ    Z8, Z6, K3, Z9

	// Z0 is the whole part, scaled. Z3 is how many digits come before the point, or 1e8 for a value that is left to Put.
	VCVTTPD2QQ Z0, Z0
	VCVTTPD2QQ Z3, Z3 // too large only if the whole part is zero
	VPMULLQ    Z3, Z0, Z0
	VMOVDQA64  Z23, Z3
	VPSUBQ     Z2, Z12, K1, Z3
	KEEP(Z3, Z0, Z9)
	ADDQ       $64, SI
	NEXT(scale)

cut:
	// Make room for the point, and make them 18.
	TAKE(Z2, Z0, Z9)
	VPCMPQ     $1, Z24, Z9, K2
	VPADDQ     Z0, Z9, Z9
	VPSLLQ     $3, Z0, Z0
	VPADDQ     Z0, Z9, Z9
	VPMULLQ    Z21, Z9, K2, Z9
	VPSUBQ     Z20, Z2, K2, Z2

	// Cut them into the first two in Z0, the middle eight in Z8, and the last eight in Z9. The first quotient may be off by one.
	VCVTQQ2PD  Z9, Z8
	VMULPD     Z22, Z8, Z8
	VCVTTPD2QQ Z8, Z8
	VPMULLQ    Z23, Z8, Z4
	VPSUBQ     Z4, Z9, Z9
	VPMOVQ2M   Z9, K2
	VPCMPQ     $5, Z23, Z9, K3
	VPSUBQ     Z20, Z8, K2, Z8
	VPADDQ     Z23, Z9, K2, Z9
	VPADDQ     Z20, Z8, K3, Z8
	VPSUBQ     Z23, Z9, K3, Z9
	KEEP(Z2, Z8, Z9)
	NEXT(cut)

spell:
	TAKE(Z2, Z8, Z9)
	VPSRLQ     $8, Z8, Z0 // 1e8 is a multiple of 2^8
	VPMULUDQ   Z13, Z0, Z0
	VPSRLQ     $49, Z0, Z0
	VPMULUDQ   Z23, Z0, Z4
	VPSUBQ     Z4, Z8, Z8
	SPELL(Z9)
	SPELL(Z8)
	SPELLPAIRS(Z0)
	VPORQ      Z31, Z8, Z4
	VMOVDQU64  Z4, Batch_middles(DI)
	VPORQ      Z31, Z9, Z4
	VMOVDQU64  Z4, Batch_lasts(DI)

	// Z3 is where the point goes, Z2 where the digits go, and Z5 the length.
	VPCMPQ    $1, Z12, Z2, K1
	VPMAXSQ   Z20, Z2, Z3
	VPSUBQ    Z2, Z3, Z2
	VPTESTNMQ Z9, Z9, K2
	VPLZCNTQ  Z9, Z9
	VPLZCNTQ  Z8, Z8
	VPADDQ    Z8, Z9, K2, Z9
	VPSRLQ    $3, Z9, Z9
	VPADDQ    Z12, Z2, Z4
	VPSUBQ    Z9, Z4, Z4     // the place of the last digit that counts
	VPCMPQ    $6, Z3, Z4, K2 // is after the point
	VMOVDQA64 Z3, Z5
	VPADDQ    Z20, Z4, K2, Z5

	VPSRLQ       $48, Z31, Z4
	VPSLLQ       $16, Z2, Z2
	VPSLLQ       $24, Z3, Z3
	VPSLLQ       $32, Z5, Z5
	VPTERNLOGQ   $0xfe, Z4, Z2, Z0
	VPTERNLOGQ.Z $0xfe, Z5, Z3, K1, Z0
	VMOVDQU64    Z0, Batch_leads(DI)
	NEXT(spell)
	VZEROUPPER
	RET
