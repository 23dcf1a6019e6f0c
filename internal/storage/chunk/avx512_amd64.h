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

// UNPACKER takes a packed list at BX, and the numbers of eight consecutive items in Z0. Eight items take a whole
// number of bytes, which it leaves in DX. So one shuffle (Z0), shift (Z5) and inverted mask (Z4) serve every eight from SI on.
#define UNPACKER \
	MOVQ         packed_width(BX), DX   \
	MOVQ         packed_bytes(BX), SI   \
	VPBROADCASTQ DX, Z3                 \
	VPMULUDQ     Z3, Z0, Z0             \
	CONSTANT($-1, Z4)                   \
	VPSLLVQ      Z3, Z4, Z4             \
	CONSTANT($7, Z5)                    \
	VPANDQ       Z0, Z5, Z5             \
	VPSRLQ       $3, Z0, Z0             \
	VMOVQ        X0, AX                 \
	ADDQ         AX, SI                 \
	VPBROADCASTQ AX, Z3                 \
	VPSUBQ       Z3, Z0, Z0             \
	VPMULLQ.BCST eachByte<>(SB), Z0, Z0 \
	VPADDQ.BCST  lanes<>(SB), Z0, Z0

// UNPACK leaves the eight items at SI in Z3.
#define UNPACK VPERMB (SI), Z0, Z3; VPSRLVQ Z5, Z3, Z3; VPANDNQ Z3, Z4, Z3
