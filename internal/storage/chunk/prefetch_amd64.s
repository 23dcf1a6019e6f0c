//go:build !purego

#include "textflag.h"

// func prefetch(b []byte)
TEXT ·prefetch(SB), NOSPLIT, $0-24
	MOVQ b_base+0(FP), SI
	MOVQ b_len+8(FP), CX
	ADDQ SI, CX
	ANDQ $-64, SI

line:
	PREFETCHT0 (SI)
	ADDQ       $64, SI
	CMPQ       SI, CX
	JCS        line
	RET

// func prefetchEach(list *byte, places []int32, sixteenths int)
TEXT ·prefetchEach(SB), NOSPLIT, $0-40
	MOVQ list+0(FP), SI
	MOVQ places_base+8(FP), BX
	MOVQ places_len+16(FP), CX
	MOVQ sixteenths+32(FP), DX
	LEAQ (BX)(CX*4), BX
	NEGQ CX
	JZ   done

place:
	MOVLQSX    (BX)(CX*4), AX
	IMULQ      DX, AX
	SARQ       $4, AX
	PREFETCHT0 (SI)(AX*1)
	INCQ       CX
	JNZ        place

done:
	RET
