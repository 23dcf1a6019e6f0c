// This is column.frame, for frame R8 of the run at BX. It overwrites AX and DX.

// ITEM loads item R8 of a packed list, and the bits after it. It leaves the width in DX.
#define ITEM(list, out) \
	MOVQ  (run_values+list+packed_width)(BX), DX \
	MOVQ  DX, AX                                 \
	IMULQ R8, AX                                 \
	MOVQ  AX, out                                \
	SHRQ  $3, out                                \
	ADDQ  (run_values+list+packed_bytes)(BX), out \
	ANDQ  $7, AX                                 \
	SHRXQ AX, (out), out

// FRAME leaves the anchor, less the base, in R11, the planes in SI, and how many there are in R10.
#define FRAME \
	ITEM(column_anchors, R11) \
	BZHIQ DX, R11, R11        \
	ITEM(column_starts, SI)   \
	SHRXQ DX, SI, R10         \
	BZHIQ DX, SI, SI          \
	BZHIQ DX, R10, R10        \
	SUBQ  SI, R10             \
	SHLQ  $3, SI              \
	ADDQ  (run_values+column_planes)(BX), SI

// BIAS leaves that of a signed column in R12. A shift by 64 is one by 0, which leaves no bias, as in Go.
#define BIAS MOVQ $1, R12; SHLXQ R10, R12, R12; SHRQ $1, R12
