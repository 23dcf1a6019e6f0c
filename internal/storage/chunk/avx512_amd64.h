// What the AVX-512 files share. A vector has eight lanes of 64 bits.

DATA lanes<>+0(SB)/8, $0x0706050403020100
GLOBL lanes<>(SB), RODATA|NOPTR, $8
DATA eachByte<>+0(SB)/8, $0x0101010101010101
GLOBL eachByte<>(SB), RODATA|NOPTR, $8

// Greater than, for signed integers.
#define ABOVE $6

#define ONE_POINT_ZERO $0x3ff0000000000000

#define CONSTANT(value, reg) MOVQ value, AX; VPBROADCASTQ AX, reg

// LEFT sets in K1 a bit for each of up to eight items, of which CX are left.
#define LEFT \
	MOVQ    $8, AX     \
	CMPQ    CX, AX     \
	CMOVQLT CX, AX     \
	MOVQ    $-1, BX    \
	BZHIQ   AX, BX, AX \
	KMOVB   AX, K1

// DIVIDE divides x by a divisor whose rounded reciprocal is known. Correcting the product by its
// exact remainder gives the same bits as a division (Markstein), in a fraction of the time.
#define DIVIDE(x, divisor, reciprocal, t) \
	VMULPD       reciprocal, x, t \
	VFNMADD231PD divisor, t, x    \
	VFMADD213PD  t, reciprocal, x
