// What the AVX-512 files share. A vector has eight lanes of 64 bits.

DATA lanes<>+0(SB)/8, $0x0706050403020100
GLOBL lanes<>(SB), RODATA|NOPTR, $8
DATA eachByte<>+0(SB)/8, $0x0101010101010101
GLOBL eachByte<>(SB), RODATA|NOPTR, $8

// Comparisons of signed integers.
#define NOT_BELOW $5
#define ABOVE $6

#define ONE_POINT_ZERO $0x3ff0000000000000

#define CONSTANT(value, reg) MOVQ value, AX; VPBROADCASTQ AX, reg

// DIVIDE divides x by a divisor whose rounded reciprocal is known. Correcting the product by its
// exact remainder gives the same bits as a division (Markstein), in a fraction of the time.
#define DIVIDE(x, divisor, reciprocal, t) \
	VMULPD       reciprocal, x, t \
	VFNMADD231PD divisor, t, x    \
	VFMADD213PD  t, reciprocal, x
