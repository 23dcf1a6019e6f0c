#include "go_asm.h"
#include "textflag.h"
#include "labels_amd64.h"

// See kernels.go. These use only the registers from Z16 on, which need no VZEROUPPER.

// func findFieldsAVX512(c *labelCache, encoded []byte, found []labelNumber) (count, at int)
// Its loads are masked, so it reads no byte outside a field.
TEXT ·findFieldsAVX512(SB), NOSPLIT, $0-72
	MOVQ c+0(FP), R8
	MOVQ encoded_base+8(FP), SI
	MOVQ encoded_len+16(FP), R9 // bytes left
	MOVQ found_base+32(FP), DI
	MOVQ found_len+40(FP), R10
	LEAQ (DI)(R10*2), R10
	MOVQ $const_firstFactor, R11
	MOVQ $const_secondFactor, R12
	MOVQ $-1, R13

field:
	CMPQ    R9, $const_shortestField
	JLT     done
	CMPB    (SI), $const_v1Label
	JNE     done
	MOVBQZX 1(SI), CX
	ADDQ    $2, CX
	CMPQ    CX, R9
	JGT     done
	CMPQ    CX, $const_shortestField
	JLT     done
	CMPQ    DI, R10
	JEQ     done

	SLOT(-8(SI)(CX*1))
	IMUL3Q  $label__size, AX, BX
	ADDQ    labelCache_labels(R8), BX
	CMPQ    CX, (label_field+8)(BX)
	JNE     done
	MOVQ    label_field(BX), BX
	MOVQ    CX, DX
	CMPQ    DX, $64
	JGT     long

start: // compares the first DX bytes
	BZHIQ      DX, R13, DX
	KMOVQ      DX, K1
	VMOVDQU8.Z (SI), K1, Z16
	VMOVDQU8.Z (BX), K1, Z17
	VPCMPB     $4, Z16, Z17, K2
	KORTESTQ   K2, K2
	JNZ        done
	MOVW       AX, (DI)
	ADDQ       $2, DI
	ADDQ       CX, SI
	SUBQ       CX, R9
	JMP        field

long:
	SUBQ     $64, DX
	VMOVDQU8 (SI)(DX*1), Z16
	VPCMPB   $4, (BX)(DX*1), Z16, K2
	KORTESTQ K2, K2
	JNZ      done
	CMPQ     DX, $64
	JGT      long
	JMP      start

done:
	SUBQ found_base+32(FP), DI
	SHRQ $1, DI
	MOVQ DI, count+56(FP)
	SUBQ encoded_base+8(FP), SI
	MOVQ SI, at+64(FP)
	RET

// func joinLabelsAVX512(c *labelCache, numbers []labelNumber, dropped marks, key *byte, out *sums)
TEXT ·joinLabelsAVX512(SB), NOSPLIT, $0-56
	MOVQ   c+0(FP), R8
	MOVQ   labelCache_pairs(R8), R9
	MOVQ   labelCache_labels(R8), R8
	MOVQ   numbers_base+8(FP), SI
	MOVQ   numbers_len+16(FP), CX
	MOVQ   key+40(FP), DI
	XORL   R10, R10      // the order before
	XORL   R11, R11      // ascending
	XORL   R12, R12      // marks
	XORL   R13, R13      // ofSender
	VPXORQ Y16, Y16, Y16 // the three hashes, and a word that is not used

label:
	DECQ    CX
	JMI     done
	MOVWQZX (SI), DX
	ADDQ    $2, SI
	IMUL3Q  $label__size, DX, BX
	ADDQ    R8, BX
	CMPQ    R10, label_order(BX)
	ADCQ    $0, R11
	MOVQ    label_order(BX), R10
	MOVQ    label_marks(BX), AX
	ORQ     AX, R12
	TESTL   $const_senderMarks, AX
	JNZ     sender

kept:
	KEEP(R9)
	JMP label

	LONG_PAIR

sender: // Only such a label is ever dropped.
	SHLQ  $16, R13
	ORQ   DX, R13
	TESTQ AX, dropped+32(FP)
	JZ    kept
	JMP   label

done:
	MOVQ      out+48(FP), AX
	VMOVDQU64 Y16, sums_hash(AX)
	SUBQ      key+40(FP), DI
	MOVQ      DI, sums_keyBytes(AX)
	MOVQ      R12, sums_marks(AX)
	MOVQ      R13, sums_ofSender(AX)
	MOVQ      R11, sums_ascending(AX)
	RET
