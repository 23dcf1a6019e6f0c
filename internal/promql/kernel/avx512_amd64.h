// What the AVX-512 files of rates share.

#define CONSTANT(value, reg) MOVQ value, AX; VPBROADCASTQ AX, reg

// DIVIDE divides x by a divisor whose rounded reciprocal is known. Correcting the product by its
// exact remainder gives the same bits as a division (Markstein), in a fraction of the time. It overwrites Z3.
#define DIVIDE(x, divisor, reciprocal) \
	VMULPD       reciprocal, x, Z3 \
	VFNMADD231PD divisor, Z3, x    \
	VFMADD213PD  Z3, reciprocal, x

// DIVIDE_FOUR is that for AVX2. It overwrites Y3.
#define DIVIDE_FOUR(x, divisor, reciprocal) VMULPD reciprocal, x, Y3; VFNMADD231PD divisor, Y3, x; VFMADD213PD Y3, reciprocal, x
