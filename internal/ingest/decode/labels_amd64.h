// What the loops over labels share.

// SLOT is labelCache.fieldSlot for the field at SI, whose last eight bytes are at last. It leaves the number that is in the slot in AX.
// R8 is the cache, and R11 and R12 are the two factors.
#define SLOT(last) \
	MOVBEQ  last, AX;                 \
	IMULQ   R11, AX;                  \
	ADDQ    (SI), AX;                 \
	IMULQ   R12, AX;                  \
	SHRQ    $(64-const_slotBits), AX; \
	MOVWQZX labelCache_slots(R8)(AX*2), AX

// KEEP adds the hashes of the label at BX to Y16, and appends its pair to the key at DI. It uses AX and DX.
#define KEEP(pairs) \
	VPADDQ    label_hash(BX), Y16, Y16; \
	MOVLQZX   label_pairAt(BX), AX;     \
	MOVLQZX   label_pairBytes(BX), DX;  \
copy:                                   \
	VMOVDQU64 (pairs)(AX*1), Z17;       \
	VMOVDQU64 Z17, (DI);                \
	CMPQ      DX, $64;                  \
	JGT       longPair;                 \
	ADDQ      DX, DI

// LONG_PAIR goes with KEEP, out of the loop's way.
#define LONG_PAIR \
longPair:         \
	ADDQ $64, AX; \
	ADDQ $64, DI; \
	SUBQ $64, DX; \
	JMP  copy
